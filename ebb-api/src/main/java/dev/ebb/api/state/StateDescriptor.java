package dev.ebb.api.state;

/** Names one state of a keyed stage, and gives its types. */
public sealed interface StateDescriptor
    permits ValueState.Descriptor,
        ListState.Descriptor,
        MapState.Descriptor,
        SortedMapState.Descriptor,
        BlobState.Descriptor {
  String name();
}
