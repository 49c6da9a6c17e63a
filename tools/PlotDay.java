/**
 * Plots the load, the workers and the p99 latency of benchmark runs, as SVG on standard output.
 *
 * <p>Arguments: one file per run, with the output of "ebb bench fleet" or "ebb bench run --url".
 */
void main(String[] arguments) throws IOException {
  var runs = new ArrayList<List<Window>>();
  for (String file : arguments) {
    runs.add(readWindows(Path.of(file)));
  }
  if (runs.isEmpty()) {
    throw new IllegalArgumentException("usage: java tools/PlotDay.java OUTPUT_FILE...");
  }
  List<Window> all = runs.stream().flatMap(List::stream).toList();
  List<Panel> panels =
      List.of(
          createLinearPanel("Offered load, records/s", Window::rate, all),
          createLinearPanel("Workers", Window::workerCount, all),
          new Panel(
              "Alert p99 of each 10 s window, ms (logarithmic)",
              Window::p99Ms,
              Math::log,
              List.of(50.0, 100.0, 300.0, 1_000.0, 3_000.0, 10_000.0)));
  double endSeconds =
      all.stream().mapToDouble(Window::startSeconds).max().orElseThrow() + WINDOW_SECONDS;
  int height = panels.size() * PANEL_PITCH + 40;
  printLine(
      "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
          + " font-size='12'>",
      LEFT + WIDTH + 20, height);
  printLine("<rect width='100%%' height='100%%' fill='white'/>");
  for (int index = 0; index < panels.size(); index++) {
    printPanel(panels.get(index), index * PANEL_PITCH + 30, runs, endSeconds);
  }
  for (int minute = 0; minute * 60 <= endSeconds; minute += 2) {
    printLine(
        "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>",
        LEFT + WIDTH * minute * 60 / endSeconds, height - 28, minute);
  }
  printLine(
      "<text x='%d' y='%d' text-anchor='middle'>Minutes; one color per run</text>",
      LEFT + WIDTH / 2, height - 8);
  printLine("</svg>");
}

static final int LEFT = 70;
static final int WIDTH = 780;
static final int PANEL_HEIGHT = 140;
static final int PANEL_PITCH = 175;
static final int WINDOW_SECONDS = 10;
static final List<String> COLORS = List.of("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00");
static final Pattern WINDOW_LINE =
    Pattern.compile("window at +(\\d+) s:.* p99 (\\d+) ms.* offered (\\d+)/s, ([\\d.]+) workers");

record Window(double startSeconds, double p99Ms, double rate, double workerCount) {}

/** One chart, whose axis runs from the first of {@code ticks} to the last. */
record Panel(
    String title, ToDoubleFunction<Window> metric, DoubleUnaryOperator scale, List<Double> ticks) {
  /** Returns the distance of {@code value} from the panel's top. */
  double computeY(double value) {
    double low = scale.applyAsDouble(ticks.getFirst());
    double high = scale.applyAsDouble(ticks.getLast());
    return PANEL_HEIGHT * Math.clamp((high - scale.applyAsDouble(value)) / (high - low), 0, 1);
  }
}

List<Window> readWindows(Path file) throws IOException {
  List<Window> windows =
      WINDOW_LINE
          .matcher(Files.readString(file))
          .results()
          .map(
              match ->
                  new Window(
                      Double.parseDouble(match.group(1)),
                      Double.parseDouble(match.group(2)),
                      Double.parseDouble(match.group(3)),
                      Double.parseDouble(match.group(4))))
          .toList();
  if (windows.isEmpty()) {
    throw new IllegalArgumentException(file + " has no line that matches " + WINDOW_LINE);
  }
  return windows;
}

Panel createLinearPanel(String title, ToDoubleFunction<Window> metric, List<Window> windows) {
  double maximum = Math.max(4, windows.stream().mapToDouble(metric).max().orElseThrow());
  double unit = Math.pow(10, Math.floor(Math.log10(maximum / 4)));
  double step = unit * Math.ceil(maximum / 4 / unit);
  return new Panel(
      title,
      metric,
      value -> value,
      IntStream.rangeClosed(0, 4).mapToObj(index -> index * step).toList());
}

void printPanel(Panel panel, int top, List<List<Window>> runs, double endSeconds) {
  printLine("<g transform='translate(%d %d)'>", LEFT, top);
  printLine("<text y='-8' font-weight='bold'>%s</text>", panel.title());
  for (double tick : panel.ticks()) {
    double y = panel.computeY(tick);
    printLine("<path d='M0 %.1fH%d' stroke='#ccc'/>", y, WIDTH);
    printLine("<text x='-6' y='%.1f' text-anchor='end'>%,.0f</text>", y + 4, tick);
  }
  for (int index = 0; index < runs.size(); index++) {
    String points =
        runs.get(index).stream()
            .map(
                window ->
                    String.format(
                        Locale.ROOT,
                        "%.1f,%.1f",
                        WIDTH * (window.startSeconds() + WINDOW_SECONDS / 2.0) / endSeconds,
                        panel.computeY(panel.metric().applyAsDouble(window))))
            .collect(Collectors.joining(" "));
    printLine(
        "<polyline fill='none' stroke='%s' stroke-width='1.5' points='%s'/>",
        COLORS.get(index % COLORS.size()), points);
  }
  printLine("</g>");
}

void printLine(String format, Object... arguments) {
  IO.println(String.format(Locale.ROOT, format, arguments));
}
