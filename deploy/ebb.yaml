# The settings that all nodes of a cluster share. Each key is an option of "ebb node".
coordinators:
  1: 10.0.0.1:7400
  2: 10.0.0.2:7400
  3: 10.0.0.3:7400
worker-port: 7401
credentials: /etc/ebb/credentials
data: /var/lib/ebb
store: s3://BUCKET/fleet

pipeline: fleet
min-workers: 3
max-workers: 12
latency-limit: 300ms
