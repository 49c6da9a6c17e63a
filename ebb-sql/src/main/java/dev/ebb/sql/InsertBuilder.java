package dev.ebb.sql;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.sql.expression.ExpressionCompiler;
import dev.ebb.sql.format.ErrorReporter;
import dev.ebb.sql.format.OutputFormatter;
import dev.ebb.sql.operator.AggregateStage;
import dev.ebb.sql.operator.FirstRowsStage;
import dev.ebb.sql.operator.JoinStage;
import dev.ebb.sql.operator.RankStage;
import dev.ebb.sql.operator.RowKey;
import dev.ebb.sql.operator.Step;
import dev.ebb.sql.operator.Steps;
import dev.ebb.sql.operator.UpsertInputStage;
import dev.ebb.sql.operator.UpsertOutputStage;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.OutputTable;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.TopicFormat;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import dev.ebb.sql.value.Values;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the stages of one statement. Each stateful operator is a keyed stage, and all stateless ones
 * between two of those are one stage, which exists even if there are none. So an edit of
 * expressions changes neither the stages nor their names.
 */
final class InsertBuilder {
  private final Pipeline pipeline;
  private final Insert insert;
  private final InputStreams inputs;
  private final ExpressionCompiler compiler;
  private final List<Stream<Bytes>> errorStreams = new ArrayList<>();
  private int stageCount;

  InsertBuilder(Pipeline pipeline, Insert insert, InputStreams inputs) {
    this.pipeline = pipeline;
    this.insert = insert;
    this.inputs = inputs;
    compiler = new ExpressionCompiler(insert.zone().decodeRules());
  }

  void addStages() {
    OutputTable output = insert.output();
    buildOutput(output, insert.query()).sinkTo(output.topic(), new OutputFormatter(output));
    uniteStreams(errorStreams).sinkTo(output.getErrorTopic(), json -> new Message(null, json));
  }

  private Stream<RowChange> buildOutput(OutputTable output, Relation query) {
    if (output.format() != TopicFormat.UPSERT_JSON) {
      return uniteStreams(buildBranches(query, Steps.EMIT_SEPARATELY, createCodec(query)));
    }
    List<Integer> key = output.primaryKey();
    if (insert.isKeyedByPrimaryKey()) {
      Step emitter = Steps.createKeyedEmitter(Values.toIndexArray(key));
      return uniteStreams(buildBranches(query, emitter, createCodec(query)));
    }
    KeyedStream<RowKey, RowChange> rows =
        buildKeyed(query, key, RowKey.createPrimaryType(selectColumns(output.columns(), key)));
    return query.isAppendOnly()
        ? rows
        : rows.process(nameStage("upsert"), new UpsertOutputStage(output), createCodec(query));
  }

  /** Returns one stream for each input of a union, whose changes have passed {@code next}. */
  private List<Stream<RowChange>> buildBranches(
      Relation relation, Step next, Codec<RowChange> codec) {
    return switch (relation) {
      case Relation.Project project ->
          buildBranches(project.input(), Steps.createProjection(project, compiler, next), codec);
      case Relation.Filter filter ->
          buildBranches(filter.input(), Steps.createFilter(filter, compiler, next), codec);
      case Relation.Unnest unnest ->
          buildBranches(unnest.input(), Steps.createUnnest(unnest, compiler, next), codec);
      case Relation.Union union ->
          union.inputs().stream()
              .flatMap(input -> buildBranches(input, next, codec).stream())
              .toList();
      case Relation.Scan scan when scan.isAppendOnly() -> List.of(readColumns(scan, next, codec));
      case Relation.Scan scan -> List.of(addSteps(buildUpsertInput(scan), next, codec));
      case Relation.Aggregate aggregate ->
          List.of(addSteps(buildAggregate(aggregate), next, codec));
      case Relation.Join join -> List.of(addSteps(buildJoin(join), next, codec));
      case Relation.Rank rank -> List.of(addSteps(buildRank(rank), next, codec));
    };
  }

  private Stream<RowChange> readColumns(Relation.Scan scan, Step next, Codec<RowChange> codec) {
    int[] indexes = scan.columns().stream().mapToInt(scan.table().columns()::indexOf).toArray();
    Stream<RowChange> rows = inputs.getRows(scan.table());
    String name = nameStage("select");
    if (scan.isAppendOnly()) {
      pipeline.allowDeadLetters(name); // No retraction can follow such a row.
    }
    return addSteps(name, rows, Steps.createSelection(indexes, next), codec);
  }

  private Stream<RowChange> buildUpsertInput(Relation.Scan scan) {
    List<Integer> key = scan.listKeyIndexes();
    KeyType<RowKey> keyType = RowKey.createPrimaryType(selectColumns(scan.columns(), key));
    return keyByColumns(readColumns(scan, Steps.EMIT, createCodec(scan)), key, keyType)
        .process(nameStage("table"), new UpsertInputStage(scan), createCodec(scan));
  }

  private Stream<RowChange> buildAggregate(Relation.Aggregate aggregate) {
    return collectErrors(
        buildKeyed(aggregate.input(), aggregate.listKeyIndexes())
            .process(
                nameStage("aggregate"), new AggregateStage(aggregate), createCodec(aggregate)));
  }

  private Stream<RowChange> buildJoin(Relation.Join join) {
    List<Integer> leftKey = join.keys().stream().map(Relation.Join.Key::leftIndex).toList();
    List<Integer> rightKey = join.keys().stream().map(Relation.Join.Key::rightIndex).toList();
    KeyType<RowKey> keyType = createKeyType(join.left(), leftKey);
    KeyedStream<RowKey, RowChange> left = buildKeyed(join.left(), leftKey, keyType);
    KeyedStream<RowKey, RowChange> right = buildKeyed(join.right(), rightKey, keyType);
    return collectErrors(
        left.process(nameStage("join"), right, new JoinStage(join, compiler), createCodec(join)));
  }

  private Stream<RowChange> buildRank(Relation.Rank rank) {
    return buildKeyed(rank.input(), rank.partitionKey())
        .process(
            nameStage("rank"),
            rank.isAppendOnly() ? new FirstRowsStage(rank) : new RankStage(rank),
            createCodec(rank));
  }

  private KeyedStream<RowKey, RowChange> buildKeyed(Relation relation, List<Integer> key) {
    return buildKeyed(relation, key, createKeyType(relation, key));
  }

  private KeyedStream<RowKey, RowChange> buildKeyed(
      Relation relation, List<Integer> key, KeyType<RowKey> keyType) {
    Step emitter = Steps.createKeyedEmitter(Values.toIndexArray(key));
    return keyByColumns(
        uniteStreams(buildBranches(relation, emitter, createCodec(relation))), key, keyType);
  }

  private Stream<RowChange> addSteps(Stream<RowChange> input, Step first, Codec<RowChange> codec) {
    return addSteps(nameStage("select"), input, first, codec);
  }

  private Stream<RowChange> addSteps(
      String name, Stream<RowChange> input, Step first, Codec<RowChange> codec) {
    return collectErrors(
        input.flatMap(
            name,
            (change, context) -> first.processChange(change.before(), change.after(), context),
            codec));
  }

  private Stream<RowChange> collectErrors(Stream<RowChange> stream) {
    errorStreams.add(stream.getSideOutput(ErrorReporter.TAG));
    return stream;
  }

  private String nameStage(String kind) {
    return insert.stagePrefix() + "." + ++stageCount + "-" + kind;
  }

  private static KeyedStream<RowKey, RowChange> keyByColumns(
      Stream<RowChange> stream, List<Integer> key, KeyType<RowKey> keyType) {
    int[] indexes = Values.toIndexArray(key);
    return stream.keyBy(
        change -> new RowKey(Values.selectColumns(change.getAnyRow(), indexes)), keyType);
  }

  private static KeyType<RowKey> createKeyType(Relation relation, List<Integer> key) {
    return RowKey.createType(Column.listTypes(selectColumns(relation.listColumns(), key)));
  }

  private static List<Column> selectColumns(List<Column> columns, List<Integer> indexes) {
    return indexes.stream().map(columns::get).toList();
  }

  private static Codec<RowChange> createCodec(Relation relation) {
    return RowChange.createCodec(RowCodec.of(relation));
  }

  private static <T> Stream<T> uniteStreams(List<Stream<T>> streams) {
    return streams.stream().reduce(Stream::union).orElseThrow();
  }
}
