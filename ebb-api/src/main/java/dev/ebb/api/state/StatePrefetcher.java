package dev.ebb.api.state;

/** Takes hints about the entries of the current key that a call is about to use. */
public interface StatePrefetcher {
  <M> void prefetch(MapState.Descriptor<M, ?> descriptor, M mapKey);

  <M> void prefetch(BlobState.Descriptor<M> descriptor, M name, int offset);
}
