# A delayed feed lost all further records once a current producer wrote

**Found by** an independent test of the operators. The feed was an hour behind, and sent every 5 s. After one batch of another producer, its next 120 of 120 records were late.

**Cause.** A lagging producer held the watermark for only 2 s, unless it was already behind others. A lag of up to 500 ms held nothing, even with a smaller disorder.

**Fix.** A producer whose last two batches have lagged holds it for twice its age, up to the idle timeout. One with a small lag holds back only the last 500 ms,
since with a disorder of 0 every producer lags, and each finished one would cost the idle timeout.

**Test.** `PartitionWatermarkTest.waitsForFeedThatSendsRarelyWhenCurrentProducerStarts`.

**A wrong guess.** The first version also held for a clock that was years behind, if that came first.

**Cost.** A lagging producer that finishes delays the others' windows by up to the idle timeout.
