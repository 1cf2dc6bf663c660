#include "pgwire/messages.h"

#include "pgwire/sqlstate.h"

namespace th::pgwire {

std::string_view Reader::bytes(std::size_t count) {
  if (count > rest_.size()) {
    is_sound_ = false;
    return rest_ = {};
  }
  return std::exchange(rest_, rest_.substr(count)).substr(0, count);
}

std::string_view Reader::text() {
  const std::string_view text = bytes(rest_.find('\0'));
  bytes(1);
  return text;
}

Result<> Reader::finish() const {
  if (is_sound_ && rest_.empty()) return {};
  return refuse("protocol_violation", "invalid message format");
}

Message& Message::text(std::string_view text) {
  out_.append(text.substr(0, text.find('\0'))).push_back('\0');
  return *this;
}

Message& Message::value(std::string_view bytes) {
  put(out_, static_cast<std::int32_t>(bytes.size()));
  out_ += bytes;
  return *this;
}

void put_row_description(Bytes& out, std::span<const Field> fields, const Formats& formats) {
  Message message(out, 'T');
  message.number<std::int16_t>(fields.size());
  for (std::size_t at = 0; at < fields.size(); ++at) {
    const Field& field = fields[at];
    message.text(field.name).number<std::int32_t>(0).number<std::int16_t>(0);  // It is no column of a table.
    message.number(field.type).number(field.size_bytes).number(field.modifier);
    message.number<std::int16_t>(formats.is_binary(at) ? 1 : 0);
  }
}

void put_error(Bytes& out, Severity severity, const Error& error) {
  constexpr std::array kNames{"WARNING", "ERROR", "FATAL"};
  const std::string_view name = kNames.at(std::to_underlying(severity));
  Message message(out, severity == Severity::warning ? 'N' : 'E');
  message.number('S').text(name).number('V').text(name).number('C').text(sqlstate_of(error));
  message.number('M').text(error.detail);
  // By this routine's name, JDBC knows that it should prepare the statement again.
  if (error.reason == kChangedResultType) message.number('R').text("RevalidateCachedQuery");
  message.number('\0');
}

}  // namespace th::pgwire
