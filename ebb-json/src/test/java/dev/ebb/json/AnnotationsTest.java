package dev.ebb.json;

import static dev.ebb.json.JsonTexts.readMessage;
import static dev.ebb.json.JsonTexts.storeAndRead;
import static dev.ebb.json.JsonTexts.writeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ebb.api.Format;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.json.JsonTexts.Writer;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.StdConverter;

/** Jackson's annotations in combination with the stored form's tags and exact times. */
@SuppressWarnings("JavaUtilDate") // Pipelines may use these types.
@ExtendWith(InLegacyForm.class)
class AnnotationsTest {
  record Item(String sku, long cents) {}

  record Refined(
      @JsonDeserialize(as = Item.class) Object item,
      @JsonDeserialize(contentAs = Item.class) List<Object> items,
      @JsonDeserialize(as = TreeMap.class, keyAs = Integer.class, contentAs = Item.class)
          Map<Object, Object> itemsById,
      @JsonDeserialize(contentAs = Item.class) Optional<Object> gift,
      @JsonDeserialize(contentAs = Item.class) Set<Object> extras,
      @JsonDeserialize(as = Long.class) Number count) {}

  static class Bean {
    private Object item;

    public Object getItem() {
      return item;
    }

    @JsonDeserialize(as = Item.class)
    public void setItem(Object item) {
      this.item = item;
    }
  }

  static class ItemReader extends ValueDeserializer<Object> {
    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return context.readValue(parser, Item.class);
    }
  }

  static class SkuWriter extends ValueSerializer<Object> {
    @Override
    public void serialize(Object item, JsonGenerator generator, SerializationContext context) {
      generator.writeString(((Item) item).sku());
    }
  }

  static class SkuConverter extends StdConverter<String, Object> {
    @Override
    public Object convert(String sku) {
      return new Item(sku, 0);
    }
  }

  static class ItemConverter extends StdConverter<Item, Object> {
    @Override
    public Object convert(Item item) {
      return item;
    }
  }

  static class TimestampReader extends ValueDeserializer<Timestamp> {
    @Override
    public Timestamp deserialize(JsonParser parser, DeserializationContext context) {
      return Timestamp.from(Instant.parse(parser.getString()));
    }
  }

  record Custom(
      @JsonDeserialize(using = ItemReader.class) Object item,
      @JsonDeserialize(contentUsing = ItemReader.class) List<Object> items,
      @JsonDeserialize(converter = ItemConverter.class) Object converted,
      @JsonDeserialize(using = TimestampReader.class) Timestamp time) {}

  record Sku(
      @JsonSerialize(using = SkuWriter.class) @JsonDeserialize(converter = SkuConverter.class)
          Object item) {}

  @JsonDeserialize(using = MoneyReader.class)
  record Money(Number amount) {}

  static class MoneyReader extends ValueDeserializer<Money> {
    @Override
    public Money deserialize(JsonParser parser, DeserializationContext context) {
      return new Money(context.readTree(parser).get("amount").decimalValue());
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface Payment {}

  record Cash(int cents) implements Payment {}

  record Untyped(Object value) {}

  record Visit(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "UTC") ZonedDateTime time,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mmXXX") List<ZonedDateTime> others) {}

  record Login(
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Timestamp time,
      @JsonFormat(shape = JsonFormat.Shape.STRING, pattern = "yyyy-MM-dd") Date day,
      @JsonFormat(shape = JsonFormat.Shape.ARRAY) Optional<Item> gift,
      @JsonFormat(shape = JsonFormat.Shape.ARRAY) Item item,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Set<Date> days) {}

  record Local(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") Instant instant,
      @JsonFormat(pattern = "yyyy-MM-dd'X'HH:mm") OffsetDateTime local,
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mmXXX") OffsetDateTime offset) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Cart(
      List<String> items,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) Integer count,
      @JsonInclude(content = JsonInclude.Include.NON_EMPTY) Map<String, String> notes,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "UTC") Instant instant,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mmXXX", timezone = "UTC") List<OffsetDateTime> times,
      @JsonFormat(pattern = "yyyy-MM-dd") Date day) {}

  record Price(
      @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal amount,
      @JsonFormat(shape = JsonFormat.Shape.STRING) long id,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) boolean isNet) {}

  private static final Item ITEM = new Item("a", 250);

  record Booking(@JsonFormat(pattern = "yyyy-MM-dd") LocalDate day) {
    @JsonCreator
    static Booking parseDay(@JsonProperty("day") String day) {
      return new Booking(LocalDate.parse(day));
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Ticket {
    public String state = "new";
  }

  @Test
  void storesTimeInFormThatItsCreatorParses() {
    var booking = new Booking(LocalDate.of(2026, 1, 2));
    assertThat(storeAndRead(Json.createFormat(Booking.class), booking)).isEqualTo(booking);
  }

  @Test
  void storesNullThatDiffersFromInitializer() {
    var ticket = new Ticket();
    ticket.state = null;
    assertThat(storeAndRead(Json.createFormat(Ticket.class), ticket).state).isNull();
  }

  @Test
  void appliesPresentationToMessagesAndKeysButNotToStoredValues() {
    Format<Cart> format = Json.createFormat(Cart.class);
    var time = OffsetDateTime.parse("2026-03-01T03:04:05.678+05:00");
    var cart =
        new Cart(List.of(), 0, Map.of("a", ""), time.toInstant(), List.of(time), new Date(5));
    var price = new Price(new BigDecimal("1.50"), 7, true);

    assertThat(storeAndRead(format, cart)).isEqualTo(cart);
    for (Writer writer : Writer.values()) {
      assertThat(storeAndRead(Json.createFormat(Price.class), price, writer)).isEqualTo(price);
    }
    assertThat(writeMessage(format, cart)).doesNotContain("items", "678");
    assertThat(JsonTexts.writeKey(format, cart)).doesNotContain("items", "678");
  }

  @ParameterizedTest
  @EnumSource
  void readsUntypedPropertiesWithRefinedClass(Writer writer) {
    var value =
        new Refined(
            ITEM,
            List.of(ITEM),
            new TreeMap<>(Map.of(1, ITEM)),
            Optional.of(ITEM),
            Set.of(ITEM),
            5L);
    Refined restored = storeAndRead(Json.createFormat(Refined.class), value, writer);
    assertThat(restored).isEqualTo(value);
    assertThat(restored.itemsById()).isInstanceOf(TreeMap.class);

    var bean = new Bean();
    bean.setItem(ITEM);
    assertThat(storeAndRead(Json.createFormat(Bean.class), bean, writer).getItem()).isEqualTo(ITEM);
  }

  @ParameterizedTest
  @EnumSource
  void readsPropertiesWithCustomDeserializer(Writer writer) {
    var value = new Custom(ITEM, List.of(ITEM), ITEM, new Timestamp(5));
    assertThat(storeAndRead(Json.createFormat(Custom.class), value, writer)).isEqualTo(value);
  }

  @ParameterizedTest
  @EnumSource
  void readsClassWithCustomDeserializer(Writer writer) {
    var value = new Money(new BigDecimal("1.5"));
    assertThat(storeAndRead(Json.createFormat(Money.class), value, writer)).isEqualTo(value);
  }

  @Test
  void storesUntypedPropertyWithCustomSerializer() {
    var value = new Sku(new Item("a", 0));
    assertThat(storeAndRead(Json.createFormat(Sku.class), value)).isEqualTo(value);
  }

  @Test
  void storesUntypedValueOfPolymorphicClass() {
    var value = new Untyped(List.of(new Cash(1)));
    assertThat(storeAndRead(Json.createFormat(Untyped.class), value)).isEqualTo(value);
  }

  @ParameterizedTest
  @EnumSource
  void readsStoredTimeWithPattern(Writer writer) {
    Format<Visit> format = Json.createFormat(Visit.class);
    Visit visit =
        readMessage(
            format, "{\"time\":\"2026-03-01 10:00:00\",\"others\":[\"2026-03-01 10:00+02:00\"]}");

    assertThat(storeAndRead(format, visit, writer)).isEqualTo(visit);
  }

  @Test
  void writesPatternInMessage() {
    Format<Visit> format = Json.createFormat(Visit.class);
    String json = "{\"time\":\"2026-03-01 10:00:00\",\"others\":[\"2026-03-01 10:00+02:00\"]}";
    Visit visit = readMessage(format, json);

    assertThat(writeMessage(format, visit)).isEqualTo(json);
  }

  @Test
  void storesPropertiesWithShape() {
    Format<Login> format = Json.createFormat(Login.class);
    var login =
        new Login(new Timestamp(123), new Date(0), Optional.of(ITEM), ITEM, Set.of(new Date(1)));

    assertThat(storeAndRead(format, login, Writer.FIRST_RELEASE)).isEqualTo(login);
    assertThat(storeAndRead(format, login)).isEqualTo(login);
    assertThat(writeMessage(format, login))
        .isEqualTo(FirstRelease.emulate(() -> writeMessage(format, login)));
  }

  @Test
  void appliesMapperTimeZoneToPatternWithoutOffset() {
    Format<Local> format =
        Json.createFormat(
            Local.class,
            JsonMapper.builder().defaultTimeZone(TimeZone.getTimeZone("Asia/Tokyo")).build());
    var time = OffsetDateTime.parse("2026-03-01T10:00+02:00");

    assertThat(writeMessage(format, new Local(time.toInstant(), time, time)))
        .isEqualTo(
            """
            {"instant":"2026-03-01 17:00","local":"2026-03-01X17:00","offset":"2026-03-01T10:00+02:00"}\
            """);
  }
}
