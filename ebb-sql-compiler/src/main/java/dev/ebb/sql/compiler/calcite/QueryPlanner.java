package dev.ebb.sql.compiler.calcite;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.ebb.sql.compiler.logical.Logical;
import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.script.Token;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.StructKind;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/** Plans the queries of one script. */
public final class QueryPlanner {
  private static final SqlValidator.Config VALIDATOR_CONFIG =
      SqlValidator.Config.DEFAULT
          .withConformance(FlinkConformance.INSTANCE)
          .withDefaultNullCollation(NullCollation.LOW)
          .withIdentifierExpansion(true)
          .withCallRewrite(false)
          .withTypeCoercionEnabled(false);

  private static final SqlToRelConverter.Config CONVERTER_CONFIG =
      SqlToRelConverter.config()
          .withExpand(false)
          .withTrimUnusedFields(false)
          .withRelBuilderConfigTransform(
              config ->
                  config
                      .withSimplify(false)
                      .withSimplifyValues(false)
                      .withBloat(-1)
                      .withAggregateUnique(true)
                      .withPruneInputOfAggregate(false));

  /**
   * A query, or a table or view that others can read.
   *
   * @param termCount its size, with that of all that it reads
   * @param usedNames the tables and views that it names, and perhaps some of its WITH queries
   */
  public record Query(
      Logical operator, List<String> columnNames, long termCount, Set<String> usedNames) {
    public static Query ofTable(InputTable table) {
      return new Query(
          new Logical.Scan(table),
          Column.listNames(table.columns()),
          table.columns().size(),
          Set.of());
    }

    public List<Column> listColumns() {
      List<SqlType> types = operator.listTypes();
      return IntStream.range(0, types.size())
          .mapToObj(index -> new Column(columnNames.get(index), types.get(index)))
          .toList();
    }
  }

  private final TermBudget budget = new TermBudget();

  public Query planQuery(List<Token> tokens, Map<String, Query> catalog) {
    var text = new QueryText(tokens);
    SqlNode parsed = text.parseQuery();
    long startCount = budget.getTermCount();
    var termCounts = new HashMap<String, Long>();
    catalog.forEach((name, query) -> termCounts.put(name, query.termCount));
    var rewriter = new QueryRewriter(text, budget, termCounts);
    rewriter.rewriteQuery(parsed);

    CalciteCatalogReader reader = createCatalogReader(catalog);
    SqlValidator validator =
        SqlValidatorUtil.newValidator(
            SqlStdOperatorTable.instance(), reader, CalciteTypes.FACTORY, VALIDATOR_CONFIG);
    try {
      SqlNode validated = validator.validate(parsed);
      // The conversion of USING asserts this. RexTranslator drops the casts that it adds.
      validator.transform(config -> config.withTypeCoercionEnabled(true));
      var converter = new Converter(validator, reader, text);
      return new Query(
          new RelTranslator(catalog, converter.offsets)
              .translateOperator(converter.convertValidated(validated), tokens.getFirst().offset()),
          validator.getValidatedNodeType(validated).getFieldNames(),
          budget.getTermCount() - startCount,
          rewriter.getUsedNames());
    } catch (CalciteContextException e) {
      throw new ScriptException(
          text.getOffset(e.getPosLine(), e.getPosColumn()),
          String.valueOf(requireNonNull(e.getCause()).getMessage()).replaceAll("\\s*\\R", " "));
    } catch (RuntimeException | AssertionError e) {
      // Calcite wraps some refusals, and crashes on a few invalid queries, such as ORDER BY t.*.
      Throwable cause = Throwables.getRootCause(e);
      throw cause instanceof ScriptException refusal
          ? refusal
          : tokens.getFirst().createError("this query cannot be planned: " + cause);
    }
  }

  private static CalciteCatalogReader createCatalogReader(Map<String, Query> catalog) {
    CalciteSchema schema =
        CalciteSchema.createRootSchema(/* addMetadataSchema= */ false, /* cache= */ false);
    catalog.forEach(
        (name, query) ->
            schema.add(
                name,
                new AbstractTable() {
                  @Override
                  public RelDataType getRowType(RelDataTypeFactory factory) {
                    return CalciteTypes.toCalciteRow(
                        query.listColumns(), StructKind.FULLY_QUALIFIED);
                  }
                }));
    return new CalciteCatalogReader(
        schema, List.of(), CalciteTypes.FACTORY, CalciteConnectionConfig.DEFAULT);
  }

  private static @Nullable SqlRexConvertlet findConvertlet(SqlCall call) {
    if (!(call.getOperator() instanceof ScalarOperator operator)) {
      return StandardConvertletTable.INSTANCE.get(call);
    }
    return (context, _) ->
        context
            .getRexBuilder()
            .makeCall(
                call.getParserPosition(),
                context.getValidator().getValidatedNodeType(call),
                operator,
                call.getOperandList().stream().map(context::convertExpression).toList());
  }

  /** Records where the script has each operator, which Calcite does not keep. */
  private static final class Converter extends SqlToRelConverter {
    final Map<RelNode, Integer> offsets = new HashMap<>();
    private final QueryText text;

    Converter(SqlValidator validator, CalciteCatalogReader reader, QueryText text) {
      super(
          (_, _, _, _) -> {
            throw new IllegalStateException("views are planned when they are defined");
          },
          validator,
          reader,
          RelOptCluster.create(
              new HepPlanner(HepProgram.builder().build()), new RexBuilder(CalciteTypes.FACTORY)),
          QueryPlanner::findConvertlet,
          CONVERTER_CONFIG);
      this.text = text;
    }

    /** {@link #convertQuery} would also run rewrites that replace the recorded operators. */
    RelNode convertValidated(SqlNode query) {
      return convertQueryRecursive(query, /* top= */ true, null).project();
    }

    @Override
    protected void convertSelectImpl(Blackboard blackboard, Blackboard measures, SqlSelect select) {
      super.convertSelectImpl(blackboard, measures, select);
      recordOffset(blackboard, select);
    }

    @Override
    protected void convertFrom(
        Blackboard blackboard, @Nullable SqlNode from, @Nullable List<String> fieldNames) {
      super.convertFrom(blackboard, from, fieldNames);
      recordOffset(blackboard, from);
    }

    private void recordOffset(Blackboard blackboard, @Nullable SqlNode source) {
      if (source != null && blackboard.root != null) {
        offsets.putIfAbsent(blackboard.root, text.getOffset(source.getParserPosition()));
      }
    }
  }
}
