/**
 * Prints the migration pauses in an interval, and the alert latency of moved and of other keys,
 * during the interval and in the 30 s before it. An alert's key has moved if its truck's or its
 * depot's task has.
 *
 * <p>A pause at the clients is the highest latency of a moved task's alerts in the second around
 * its move, less the median of that maximum over all seconds. It includes any other delay then.
 *
 * <p>Arguments: the start and the end as ISO instants, the output of "ebb bench run
 * --latency-trace", and the workers' logs.
 */
void main(String[] arguments) throws IOException {
  if (arguments.length < 4) {
    throw new IllegalArgumentException(
        "usage: java tools/CompareMovedKeys.java START END TRACE_FILE LOG_FILE...");
  }
  long startMs = Instant.parse(arguments[0]).toEpochMilli();
  long endMs = Instant.parse(arguments[1]).toEpochMilli();
  var moves = new ArrayList<Move>();
  for (String file : Arrays.asList(arguments).subList(3, arguments.length)) {
    MOVE_LINE
        .matcher(Files.readString(Path.of(file)))
        .results()
        .map(Move::parse)
        .filter(move -> move.timeMs() >= startMs && move.timeMs() < endMs)
        .forEach(moves::add);
  }
  List<Alert> alerts = readAlerts(Path.of(arguments[2]), startMs - BASELINE_MS, endMs);
  printPercentiles("pauses on the workers", moves.stream().map(Move::pauseMs).toList());
  printPercentiles("pauses at the clients", computeClientPausesMs(moves, alerts));

  Set<Task> movedTasks = moves.stream().map(Move::task).collect(Collectors.toSet());
  var latenciesByGroup = new TreeMap<String, List<Integer>>();
  for (Alert alert : alerts) {
    String group =
        (Collections.disjoint(movedTasks, alert.listTasks()) ? "other keys, " : "moved keys, ")
            + (alert.sendMs() < startMs ? "before" : "during");
    latenciesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(alert.latencyMs());
  }
  latenciesByGroup.forEach(this::printPercentiles);
}

static final int TRUCK_CHAIN = 0;
static final int DEPOT_CHAIN = 2;
static final int BASELINE_MS = 30_000;
static final Pattern MOVE_LINE =
    Pattern.compile(
        "(?m)^(\\S+) .* Moved task-(\\d+)-(\\d+) .* last commit (\\d+) ms, handover (\\d+) ms");

record Task(int chain, int shard) {}

record Move(long timeMs, Task task, int pauseMs) {
  static Move parse(MatchResult line) {
    return new Move(
        Instant.parse(line.group(1)).toEpochMilli(),
        new Task(Integer.parseInt(line.group(2)), Integer.parseInt(line.group(3))),
        Integer.parseInt(line.group(4)) + Integer.parseInt(line.group(5)));
  }
}

record Alert(long sendMs, int truckShard, int depotShard, int latencyMs) {
  static Alert parse(String[] fields) {
    return new Alert(
        Long.parseLong(fields[0]),
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        Integer.parseInt(fields[3]));
  }

  List<Task> listTasks() {
    return List.of(new Task(TRUCK_CHAIN, truckShard), new Task(DEPOT_CHAIN, depotShard));
  }
}

List<Alert> readAlerts(Path traceFile, long startMs, long endMs) throws IOException {
  try (Stream<String> lines = Files.lines(traceFile)) {
    return lines
        .map(line -> line.split(","))
        .filter(fields -> fields.length == 4)
        .map(Alert::parse)
        .filter(alert -> alert.sendMs() >= startMs && alert.sendMs() < endMs)
        .toList();
  }
}

List<Integer> computeClientPausesMs(List<Move> moves, List<Alert> alerts) {
  var alertsByTask = new HashMap<Task, List<Alert>>();
  for (Alert alert : alerts) {
    for (Task task : alert.listTasks()) {
      alertsByTask.computeIfAbsent(task, _ -> new ArrayList<>()).add(alert);
    }
  }
  var pausesMs = new ArrayList<Integer>();
  for (Move move : moves) {
    var maxMsBySecond = new HashMap<Long, Integer>();
    for (Alert alert : alertsByTask.getOrDefault(move.task(), List.of())) {
      long second = Math.round((alert.sendMs() - move.timeMs()) / 1000.0);
      maxMsBySecond.merge(second, alert.latencyMs(), Math::max);
    }
    if (maxMsBySecond.containsKey(0L)) {
      int usualMs = maxMsBySecond.values().stream().sorted().toList().get(maxMsBySecond.size() / 2);
      pausesMs.add(maxMsBySecond.get(0L) - usualMs);
    }
  }
  return pausesMs;
}

void printPercentiles(String name, List<Integer> unsortedMs) {
  List<Integer> valuesMs = unsortedMs.stream().sorted().toList();
  if (valuesMs.isEmpty()) {
    throw new IllegalArgumentException("the interval has no " + name);
  }
  int count = valuesMs.size();
  System.out.printf(
      "%s: p50 %d ms, p99 %d ms, max %d ms, of %d%n",
      name, valuesMs.get(count / 2), valuesMs.get((int) (count * 0.99)), valuesMs.getLast(), count);
}
