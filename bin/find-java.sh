# shellcheck shell=bash
# Sourced by the scripts that need JDK 25.

exit_with_error() {
  echo "ebb: $*" >&2
  exit 1
}

is_jdk_25() {
  [[ -x $1/bin/java ]] && grep -qs '^JAVA_VERSION="25[."-]' "$1/release"
}

find_java_home() {
  if [[ -n ${EBB_JAVA_HOME:-} ]]; then
    is_jdk_25 "$EBB_JAVA_HOME" || exit_with_error "EBB_JAVA_HOME=$EBB_JAVA_HOME is not a JDK 25"
    echo "$EBB_JAVA_HOME"
    return
  fi
  local java_on_path candidate
  java_on_path=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/* \
    /opt/java/* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  exit_with_error "JDK 25 was not found. Install it (from https://adoptium.net, or the package" \
    "openjdk-25-jdk), and set EBB_JAVA_HOME if it is in an unusual directory."
}
