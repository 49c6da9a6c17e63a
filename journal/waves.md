# Waves

## Problem

With [common ticks](ticks.md) of 70 ms, alerts had a p50 of 150 ms and a p99 of 260 to 330 ms, so any stall made a window late.
A record waited up to an interval in its paced producer, then for the lead before the tick, and then for a half or a whole tick in each further chain.

## Design

The tick only prompts the producers. Each chain commits when its inputs have arrived, as [the manual](../docs/architecture.md#ticks-and-waves) describes.
