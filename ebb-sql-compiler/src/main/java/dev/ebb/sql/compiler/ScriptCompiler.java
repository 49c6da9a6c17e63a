package dev.ebb.sql.compiler;

import dev.ebb.deploy.SqlCompiler;
import dev.ebb.runtime.schema.Change;
import dev.ebb.sql.compiler.script.Hashes;
import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.Plan;
import dev.ebb.sql.plan.StoredZone;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** The compiler that the command line loads. */
public final class ScriptCompiler implements SqlCompiler {
  private static final int PREFIX_HASH_LENGTH = 8;

  /** Calcite recurses several frames deep for each level of a query. */
  private static final long STACK_BYTES = 256L << 20;

  @Override
  public Result compileScript(
      String fileName, String script, byte @Nullable [] currentPlan, int version) {
    var task = new FutureTask<>(() -> compileOnCurrentThread(script, currentPlan, version));
    Thread thread =
        Thread.ofPlatform().name("sql-compiler").stackSize(STACK_BYTES).daemon().unstarted(task);
    thread.setContextClassLoader(ScriptCompiler.class.getClassLoader());
    thread.start();
    try {
      return task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the compilation of " + fileName + " was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ScriptException refusal) {
        throw new RefusedScriptException(refusal.describeIn(fileName, script));
      }
      throw new IllegalStateException("cannot compile " + fileName, e);
    }
  }

  @Override
  public String explainPlan(byte[] plan) {
    return PlanPrinter.formatPlan(Plan.decode(plan));
  }

  private static Result compileOnCurrentThread(
      String script, byte @Nullable [] currentPlan, int version) {
    var currentByTopic = new TreeMap<String, Insert>();
    if (currentPlan != null) {
      Plan.decode(currentPlan)
          .inserts()
          .forEach(insert -> currentByTopic.put(insert.output().topic(), insert));
    }
    var inserts = new TreeMap<String, Insert>();
    var changes = new ArrayList<Change>();
    for (ScriptPlanner.PlannedInsert planned : ScriptPlanner.planScript(script)) {
      String topic = planned.insert().output().topic();
      Insert current = currentByTopic.remove(topic);
      Insert next =
          current == null ? nameStages(planned.insert(), version) : adoptState(current, planned);
      inserts.put(topic, next);
      if (current == null) {
        changes.add(
            describeChange(
                topic, Change.Severity.COMPATIBLE, "is new, and sees only later records"));
      } else if (!current.query().equals(next.query()) || !current.zone().equals(next.zone())) {
        changes.add(
            describeChange(
                topic,
                Change.Severity.COMPATIBLE,
                "keeps its state; its edits apply to later records"));
      }
    }
    currentByTopic
        .keySet()
        .forEach(topic -> changes.add(describeChange(topic, Change.Severity.LOSSY, "is removed")));
    return new Result(new Plan(Plan.VERSION, List.copyOf(inserts.values())).encode(), changes);
  }

  /** The version keeps a statement that returns from the state of its removed predecessor. */
  private static Insert nameStages(Insert insert, int version) {
    String hash = Hashes.hashText(version + " " + StateSignature.of(insert));
    return replaceIdentity(
        insert,
        insert.output().topic() + "." + hash.substring(0, PREFIX_HASH_LENGTH),
        insert.zone());
  }

  private static Insert adoptState(Insert current, ScriptPlanner.PlannedInsert planned) {
    Insert edited = planned.insert();
    if (current.textHash().equals(edited.textHash())) {
      return current; // Another release may plan the same text differently.
    }
    if (!StateSignature.of(current).equals(StateSignature.of(edited))
        || !ColumnIdentity.storesSameColumns(current.storedColumns(), edited.storedColumns())) {
      throw new ScriptException(
          planned.offset(),
          ("the state of the deployed statement for topic '%s' does not fit this one, so its rows"
                  + " would be wrong; write to a new topic. Only aliases, unused columns, and"
                  + " expressions on append-only rows that keep their types can change")
              .formatted(current.output().topic()));
    }
    boolean hasSameZone = current.zone().id().equals(edited.zone().id());
    return replaceIdentity(
        edited, current.stagePrefix(), hasSameZone ? current.zone() : edited.zone());
  }

  private static Insert replaceIdentity(Insert insert, String stagePrefix, StoredZone zone) {
    return new Insert(
        stagePrefix,
        insert.textHash(),
        zone,
        insert.output(),
        insert.query(),
        insert.storedColumns());
  }

  private static Change describeChange(String topic, Change.Severity severity, String predicate) {
    return new Change(severity, "the statement for topic '" + topic + "' " + predicate);
  }
}
