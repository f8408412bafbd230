version: 1
network: 198.18.0.0/22
key_file: none
settings:
  probe_period: 1ms
  batch_interval: 100us
  hold_timeout: 60s
  flowlet_table_size: 1
  elephant_threshold: 3KB
  elephant_flowlet_packets: 2
  host_mtu: 9000
  underlay_mtu: 9000
  ingress_buffer: 1
  hold_buffer: 2
  transit_buffer: 32
  queue_target: 7.217379ms
  wire_sample_interval: 1
switches:
  - {name: s0, hosts: 1, host_link_rate: 400Mbit, group: 0, machine: 0.0.0.0, port: 0}
  - {name: s1, hosts: 3, host_link_rate: 100Mbit, group: 0, machine: 0.0.0.0, port: 0}
  - {name: s2, hosts: 1, host_link_rate: 400Mbit, group: 0, machine: 0.0.0.0, port: 0}
  - {name: s3, group: 0, machine: 0.0.0.0, port: 0}
  - {name: s4, group: 0, machine: 0.0.0.0, port: 0}
  - {name: s5, group: 0, machine: 0.0.0.0, port: 0}
defaults:
  link_rate: 50Mbit
  link_delay: 100us
links:
  - s0:s4
  - {link: "s5:s0", rate: 100Mbit, delay: 0s}
  - {link: "s1:s5", rate: 100Mbit, delay: 20us}
  - {link: "s3:s5", rate: 100Mbit}
  - s2:s1
  - {link: "s5:s4", rate: 400Mbit, delay: 700us}
