package dev.ebb.admin.profile;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Draws stacks as SVG, with callers above their callees. It uses no script and no style sheet. */
final class FlameGraph {
  private static final int WIDTH = 1400;
  private static final int MAX_LIBRARY_DEPTH = 6;
  private static final int ROW_HEIGHT = 20;
  private static final double CHARACTER_WIDTH = 7.3;
  private static final double MIN_BOX_WIDTH = 5;
  private static final List<String> OWN_COLORS =
      List.of("#f6b26b", "#f9cb9c", "#f4a582", "#fdd17a");
  private static final String LIBRARY_COLOR = "#cfd8e3";

  private static final class Node {
    final StackSample.Frame frame;
    final Map<String, Node> callees = new TreeMap<>();
    long nanos;

    Node(StackSample.Frame frame) {
      this.frame = frame;
    }
  }

  private record Box(Node node, double x, int depth, double width) {}

  private FlameGraph() {}

  static String renderSvg(List<StackSample> samples) {
    var root = new Node(new StackSample.Frame("all calls of the pipeline", /* isOwn= */ false));
    for (StackSample sample : samples) {
      root.nanos += sample.nanos();
      Node node = root;
      int endIndex =
          sample.frames().stream().map(StackSample.Frame::isOwn).toList().lastIndexOf(true)
              + 1
              + MAX_LIBRARY_DEPTH;
      for (StackSample.Frame frame : sample.frames().stream().limit(endIndex).toList()) {
        node = node.callees.computeIfAbsent(frame.method(), _ -> new Node(frame));
        node.nanos += sample.nanos();
      }
    }
    var boxes = new ArrayList<Box>();
    addBoxes(new Box(root, 0, 0, WIDTH), boxes);
    var text = new StringWriter();
    try {
      writeDocument(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text), boxes);
    } catch (XMLStreamException failure) {
      throw new IllegalStateException("cannot write the flame graph", failure);
    }
    return text.toString();
  }

  private static void addBoxes(Box box, List<Box> boxes) {
    boxes.add(box);
    double x = box.x;
    for (Node callee : box.node.callees.values()) {
      double width = box.width * (double) callee.nanos / (double) box.node.nanos;
      if (width >= MIN_BOX_WIDTH) {
        addBoxes(new Box(callee, x, box.depth + 1, width), boxes);
      }
      x += width;
    }
  }

  private static void writeDocument(XMLStreamWriter svg, List<Box> boxes)
      throws XMLStreamException {
    int height = ROW_HEIGHT * (1 + boxes.stream().mapToInt(Box::depth).max().orElse(0));
    svg.writeStartElement("svg");
    svg.writeDefaultNamespace("http://www.w3.org/2000/svg");
    svg.writeAttribute("viewBox", "0 0 " + WIDTH + " " + height);
    svg.writeAttribute("font-family", "monospace");
    svg.writeAttribute("font-size", "12");
    for (Box box : boxes) {
      writeBox(svg, box);
    }
    svg.writeEndDocument();
    svg.close();
  }

  private static void writeBox(XMLStreamWriter svg, Box box) throws XMLStreamException {
    String method = box.node.frame.method();
    svg.writeStartElement("g");
    svg.writeAttribute(
        "transform",
        String.format(Locale.ROOT, "translate(%.1f,%d)", box.x, box.depth * ROW_HEIGHT));
    svg.writeStartElement("title");
    svg.writeCharacters(
        String.format(
            Locale.ROOT,
            "%s: %.2f s, %.1f%%",
            method,
            box.node.nanos / 1e9,
            100 * box.width / WIDTH));
    svg.writeEndElement();
    svg.writeEmptyElement("rect");
    svg.writeAttribute("width", String.format(Locale.ROOT, "%.1f", box.width - 0.5));
    svg.writeAttribute("height", Integer.toString(ROW_HEIGHT - 1));
    svg.writeAttribute(
        "fill",
        box.node.frame.isOwn()
            ? OWN_COLORS.get(Math.floorMod(method.hashCode(), OWN_COLORS.size()))
            : LIBRARY_COLOR);
    svg.writeStartElement("text");
    svg.writeAttribute("x", "3");
    svg.writeAttribute("y", "14");
    svg.writeCharacters(createLabel(method, (int) ((box.width - 6) / CHARACTER_WIDTH)));
    svg.writeEndElement();
    svg.writeEndElement();
  }

  /** Omits the package, and what exceeds {@code maxLength}. */
  private static String createLabel(String method, int maxLength) {
    String label = method.substring(method.lastIndexOf('.', method.lastIndexOf('.') - 1) + 1);
    if (label.length() <= maxLength) {
      return label;
    }
    return maxLength < 4 ? "" : label.substring(0, maxLength - 1) + "…";
  }
}
