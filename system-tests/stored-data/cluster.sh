# What the scripts that archive a killed cluster share. They run in a temporary directory.

if (($# != 1)); then
  echo "usage: create ARCHIVE.tar.gz" >&2
  exit 2
fi
archive=$(readlink -f "$1")
source_directory=$(dirname "$(readlink -f "$0")")
ebb_home=$(readlink -f "$(dirname "${BASH_SOURCE[0]}")/../..")
source "$ebb_home/bin/find-java.sh"
java_home=$(find_java_home)
ebb=$ebb_home/bin/ebb
port=$((20000 + RANDOM % 10000))
url=--url=http://127.0.0.1:$((port + 1))
work_directory=$(mktemp --directory)
cd "$work_directory"

# Compiles the class $1, and runs its pipeline $2 with the further options.
start_cluster() {
  pipeline=(--pipeline="$2" --jar="$2.jar" "${@:3}")
  "$ebb" --version # This builds ebb.jar.
  "$java_home/bin/javac" -proc:none -d classes "$source_directory/$1.java" \
    -classpath "$ebb_home/ebb-cli/target/ebb.jar:classes"
  mkdir -p classes/META-INF/services
  echo "$1" >classes/META-INF/services/dev.ebb.api.PipelineDefinition
  "$java_home/bin/jar" --create --file "$2.jar" -C classes .

  setsid "$ebb" local "${pipeline[@]}" --data=data-0 --workers=2 --shards=4 --memory=64m \
    --port=$port --http-port=$((port + 1)) >local.log &
  supervisor_pid=$!
  trap 'kill_cluster; rm -rf "$work_directory"' EXIT
  until grep -qs ^ready local.log; do
    kill -0 $supervisor_pid
    sleep 0.2
  done
}

kill_cluster() {
  kill -KILL -- "-$supervisor_pid" 2>/dev/null || true
  wait 2>/dev/null
}

# Without its store the cluster commits no checkpoint, so what follows is only in the log.
detach_store() {
  mv data-0/store store
  touch data-0/store
}

# Kills the cluster, and archives its files and the given ones.
write_archive() {
  kill_cluster
  rm data-0/store
  mv store data-0/store
  tar --create --gzip --file "$archive" --exclude=data-0/logs --owner=0 --group=0 --numeric-owner data-0 "$@"
}

# Sends the rounds from $2 to $3 of 20 keys to the topic $1.
send_rounds() {
  local round
  for round in $(seq "$2" "$3"); do
    seq --format "{\"key\": %g, \"round\": $round}" 0 19
  done | "$ebb" produce "$1" --key=key "$url"
}

# Waits until the topic $1 has $2 records.
wait_for_records() {
  until (($("$ebb" consume "$1" --from-beginning --exit-at-end "$url" | wc -l) == $2)); do
    sleep 0.2
  done
}
