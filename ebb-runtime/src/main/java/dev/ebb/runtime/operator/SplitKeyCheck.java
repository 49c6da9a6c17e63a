package dev.ebb.runtime.operator;

import dev.ebb.api.compat.ReplayRules;

/**
 * Stops a task before a record ignores one of several states that earlier releases have stored for
 * its key. No rule can merge them, so the operator must accept the loss, by a deploy.
 */
final class SplitKeyCheck {
  private final ChainContext chain;
  private final String stageName;
  private final boolean isLossAccepted;

  SplitKeyCheck(ChainContext chain, String stageName) {
    this.chain = chain;
    this.stageName = stageName;
    isLossAccepted = chain.topology.layout().classHistory().isDeployedAfterSecondRelease();
  }

  void checkCurrentKey() {
    if (isLossAccepted
        || chain.isSpeculative
        || chain.keyObserver != null
        || chain.follows(ReplayRules.SINGLE_KEY_ENCODING)
        || !chain.getKeys().hasUnreachableState()) {
      return;
    }
    throw new LegacyTimeCheck.ChangedKeyError(
        ("stage '%s' gets the key '%s', for which earlier releases have stored several states"
                + " that cannot be merged. To continue each such key with one of its states, deploy"
                + " the pipeline again. To start without state, give the stage another name")
            .formatted(stageName, chain.formatKey(chain.getKeys().getCurrent())));
  }
}
