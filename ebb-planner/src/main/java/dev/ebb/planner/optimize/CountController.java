package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Decides when the worker count changes. Every change goes in one step to the fewest workers that
 * hold the forecast at the target load. See journal/decisions/one-forecast.md.
 */
final class CountController {
  /** The work of the kept rate in each round since the latest scale-out, the oldest first. */
  private final List<Double> recentWork = new ArrayList<>();

  /** Whether the present ramp has added workers, which it will then soon need. */
  private boolean hasGrownOnRamp;

  /** The load above the target, summed over the seconds for which it has lasted. */
  private double overloadSum;

  private double modelError;
  private double slowWorkerSeconds;

  private final ScaleInGuard guard = new ScaleInGuard();

  /**
   * Returns the change of {@code workerCount} that is due in this round, if any.
   *
   * @param intended the active workers, with the tasks that they should have
   */
  Optional<Candidate> selectScaling(
      Optimizer.Problem problem, int workerCount, Placement intended) {
    Placement kept = copyAtRate(intended, problem.forecast().keptRate(), problem);
    kept =
        kept.copyWithModel(
            kept.getModel()
                .withTargetLoad(kept.getModel().getTargetLoad() - updateModelError(problem)));
    return selectChange(problem, workerCount, intended, kept);
  }

  /**
   * Returns the load by which the workers have lately exceeded the model, beyond its usual error.
   * The moves of a ramp and a backlog explain such a load, as bursts do a saturation.
   */
  private double updateModelError(Optimizer.Problem problem) {
    Placement present = problem.present();
    double error =
        Numerics.computeMedian(
            present.getBins().stream()
                .filter(
                    bin ->
                        !bin.isEmpty()
                            && problem.getMeasuredLoad(bin.getMachine().node()) < Tuning.MAX_LOAD)
                .mapToDouble(
                    bin ->
                        problem.getMeasuredLoad(bin.getMachine().node())
                            - present.predictLoad(bin)));
    modelError =
        Numerics.interpolate(
            error,
            modelError,
            Numerics.computeDecay(problem.elapsedSeconds(), Tuning.TRANSIENT_SECONDS));
    return problem.forecast().isRising() || problem.isOverloaded()
        ? 0
        : Math.clamp(modelError - Tuning.LOAD_TOLERANCE / 2, 0, 2 * Tuning.LOAD_TOLERANCE);
  }

  private Optional<Candidate> selectChange(
      Optimizer.Problem problem, int workerCount, Placement intended, Placement kept) {
    int restoredCount = guard.addRound(problem);
    Optional<Candidate> growth =
        requireCount(Action.UNDO_SCALE_IN, restoredCount, problem, workerCount, kept)
            .or(
                () ->
                    requireCount(
                        Action.AWAIT_BURST,
                        problem.bursts().minCount(),
                        problem,
                        workerCount,
                        kept))
            .or(
                () ->
                    requireCount(
                        Action.ADD_STORAGE, kept.countStorageWorkers(), problem, workerCount, kept))
            .or(() -> selectScaleOut(problem, workerCount, kept))
            .or(() -> selectSwap(problem, workerCount, intended));
    if (problem.snapshot().startingWorkerCount() > 0) {
      recentWork.clear();
    }
    hasGrownOnRamp = problem.forecast().isRising() && (hasGrownOnRamp || growth.isPresent());
    if (growth.isPresent()) {
      if (growth.get().action() == Action.SCALE_OUT && !problem.forecast().isRising()) {
        guard.recordScaleOut(sumWork(kept));
      }
      recentWork.clear();
      overloadSum = 0;
      slowWorkerSeconds = 0;
      return growth;
    }
    return selectScaleIn(problem, workerCount, kept);
  }

  private static Optional<Candidate> requireCount(
      Action action, int minCount, Optimizer.Problem problem, int workerCount, Placement kept) {
    int newCount = Math.min(minCount, problem.maxCount());
    return workerCount < newCount
        ? Optional.of(
            new Candidate(
                action,
                Candidates.packWorkers(kept, workerCount),
                Candidates.packWorkers(kept, newCount)))
        : Optional.empty();
  }

  private Optional<Candidate> selectScaleOut(
      Optimizer.Problem problem, int workerCount, Placement kept) {
    Placement sized = copyAtRate(kept, problem.forecast().sizingRate(), problem);
    double overload =
        workerCount < problem.maxCount()
                && !problem.bursts().isInProgress()
                && Objective.computeOverload(sized) > 0
            ? Objective.computeOverload(Candidates.packWorkers(sized, workerCount))
            : 0;
    overloadSum =
        overload > 0
            ? overloadSum + problem.elapsedSeconds() * Math.min(overload, 2 * Tuning.LOAD_TOLERANCE)
            : 0;
    // A ramp and a backlog have already been told from noise, and waiting would use up the lead.
    boolean isConfirmed =
        problem.forecast().isRising()
            || problem.isOverloaded()
            || overloadSum >= Tuning.MAX_OVERLOAD_SUM;
    return overload > 0 && isConfirmed
        ? searchCount(Action.SCALE_OUT, kept, workerCount, problem.maxCount())
        : Optional.empty();
  }

  private Optional<Candidate> selectSwap(
      Optimizer.Problem problem, int workerCount, Placement intended) {
    Optional<Placement> swapped =
        problem.mayScaleIn()
                && workerCount < problem.maxCount()
                && workerCount == intended.countBins()
            ? Candidates.swapSlowWorker(intended)
            : Optional.empty();
    slowWorkerSeconds = swapped.isPresent() ? slowWorkerSeconds + problem.elapsedSeconds() : 0;
    return swapped
        .filter(_ -> slowWorkerSeconds >= Tuning.PAYBACK_SECONDS)
        .map(after -> new Candidate(Action.SWAP, intended, after));
  }

  /**
   * A released worker that is needed again costs the lead time. So, as in the ski-rental problem, a
   * worker goes once it has been a surplus for that long.
   */
  private Optional<Candidate> selectScaleIn(
      Optimizer.Problem problem, int workerCount, Placement kept) {

    double work = sumWork(kept);
    // Bursts have a count of their own.
    recentWork.add(
        problem.bursts().isInProgress() && !recentWork.isEmpty()
            ? Math.min(work, recentWork.getLast())
            : work);
    boolean isWindowFull = recentWork.size() > problem.leadSeconds();
    while (recentWork.size() > problem.leadSeconds() + 1) {
      recentWork.removeFirst();
    }
    double maxWork = Collections.max(recentWork);
    int minCount =
        Collections.max(
            List.of(
                problem.minCount(),
                problem.bursts().keptCount(),
                kept.countStorageWorkers(),
                guard.computeMinCount(maxWork)));
    if (!isWindowFull || hasGrownOnRamp || !problem.mayScaleIn() || workerCount <= minCount) {
      return Optional.empty();
    }
    LoadModel model = kept.getModel().scaleDemand(Numerics.divideOrZero(maxWork, work));
    // After a release or a late window, the model is uncertain, and only a clear surplus goes.
    double margin = guard.hasSettled() && !problem.hasBeenLate() ? 0 : 2 * Tuning.LOAD_TOLERANCE;
    Placement busiest = kept.copyWithModel(model.withTargetLoad(model.getTargetLoad() - margin));
    if (busiest.predictMeanLoad(workerCount - 1)
        > busiest.getModel().getTargetLoad() + Tuning.LOAD_TOLERANCE) {
      return Optional.empty();
    }
    Optional<Candidate> scaleIn = searchCount(Action.SCALE_IN, busiest, workerCount, minCount);
    scaleIn.ifPresent(change -> guard.recordScaleIn(change, maxWork));
    return scaleIn;
  }

  /** A steepening or a backlog adds as much to a later rate as to the sizing rate. */
  private static Placement copyAtRate(Placement placement, double rate, Optimizer.Problem problem) {
    Forecast forecast = problem.forecast();
    double surge = Math.max(0, forecast.peakRate() - forecast.sizingRate());
    double peakRate = Math.min(rate + surge, Tuning.MAX_GROWTH * forecast.currentRate());
    return placement.copyWithModel(placement.getModel().withRates(rate, peakRate));
  }

  private static double sumWork(Placement placement) {
    return placement.getTasks().stream().mapToDouble(placement.getModel()::computeRecordWork).sum();
  }

  /** Returns the change to the best count up to {@code limitCount}, if that is another one. */
  private static Optional<Candidate> searchCount(
      Action action, Placement placement, int workerCount, int limitCount) {
    Placement before = Candidates.packWorkers(placement, workerCount);
    Placement after = Candidates.searchCount(placement, before, limitCount);
    return after.countBins() == workerCount
        ? Optional.empty()
        : Optional.of(new Candidate(action, before, after));
  }
}
