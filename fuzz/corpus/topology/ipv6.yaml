clos: {pods: 2, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: 1, hosts_per_rack: 2, link_rate: 1Mbit}
network6: fd00:5::/48
hosts:
  - {host: "fd00:5:0:101::2", prefixes: ["2001:db8::/33", 10.0.0.0/8], sources: ["::/0"]}
classes:
  bulk:
    match: [{hosts: [1-4], protocol: icmp}, {prefixes: ["::/1", "2001:db8::80/121"]}]
