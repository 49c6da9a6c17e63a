# Stores that only seem to accept a write

## An unmounted directory

A mount point is an empty, writable directory, so checkpoints went there and were committed.

| Option | Judgment |
| --- | --- |
| Remember the device number at the start | Fails for a node that starts during the outage. |
| A new marker file | Stores and read-only backups of 0.1.0 lack it. |
| The `content` directory as the marker | Chosen: every store has it, and checkpoints never created it in a mount point. |

Only a new cluster's first leader, a backup or a restore creates the marker. Each coordinator with an empty disk used to upload the jar
at its start, which would have created it in the mount point. That upload now waits until a leader decides to deploy.

## S3

Uploads carry `Content-MD5`. CRC32C is cheaper, but some S3-compatible servers ignore its header. Any body in the response to a write counts as an error.
