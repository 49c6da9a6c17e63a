package com.example;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;

/** Emits a customer's total after each purchase. */
public final class SpendingPipeline implements PipelineDefinition {
  record Purchase(String customer, long cents) {}

  record Total(String customer, long totalCents) {}

  static final Format<Purchase> PURCHASE = Json.createFormat(Purchase.class);
  static final Format<Total> TOTAL = Json.createFormat(Total.class);

  private static final ValueState.Descriptor<Long> TOTAL_CENTS =
      new ValueState.Descriptor<>("total", Codecs.LONG, 0L);

  @Override
  public String getName() {
    return "spending";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    pipeline
        .readFrom("purchases")
        .map("parse", PURCHASE::readValue, Codecs.ofRecord(Purchase.class))
        .keyBy(Purchase::customer, KeyType.STRING)
        .process("sum", SpendingPipeline::addPurchase, Codecs.ofRecord(Total.class))
        .sinkTo("totals", total -> TOTAL.toMessage(total.customer(), total));
  }

  private static void addPurchase(Purchase purchase, KeyedContext<String, Total> context) {
    ValueState<Long> totalCents = context.getState(TOTAL_CENTS);
    totalCents.set(totalCents.get() + purchase.cents());
    context.emit(new Total(purchase.customer(), totalCents.get()));
  }
}
