version: 1
clos:
  pods: 2
  tors_per_pod: 2
  aggs_per_pod: 2
  spines_per_plane: 1
  hosts_per_rack: 2
  link_rate: 100Mbit
  spine_link_rate: 200Mbit
  host_link_rate: 100Mbit
  link_delay: 100us
network: 198.18.0.0/15
base_port: 11000
