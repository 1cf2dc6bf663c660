#include "cli/follow/pg_messages.h"

#include <absl/strings/str_replace.h>

#include <bit>
#include <cstring>

namespace th::follow::pg {
namespace {

constexpr std::uint64_t kYear2000Us = 946'684'800'000'000;

// Numbers are big-endian. After the first read past the end, it gives only zeros.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  bool is_done() const { return ok_ && rest_.empty(); }
  void refuse() { ok_ = false; }
  bool takes(char kind) { return rest_.starts_with(kind) && number<char>() == kind; }
  void skip_rest() { rest_ = {}; }

  std::string_view bytes(std::size_t size) {
    ok_ = ok_ && size <= rest_.size();
    return ok_ ? std::exchange(rest_, rest_.substr(size)).substr(0, size) : "";
  }
  template <class T>
  T number() {
    T value{};
    const std::string_view raw = bytes(sizeof value);
    std::memcpy(&value, raw.data(), raw.size());
    return std::byteswap(value);
  }
  std::int64_t time_us() { return static_cast<std::int64_t>(number<std::uint64_t>() + kYear2000Us); }
  std::string_view name() {
    const std::string_view text = bytes(rest_.find('\0'));
    bytes(1);
    return text;
  }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

Tuple read_tuple(Reader& reader) {
  Tuple fields(reader.number<std::uint16_t>());
  for (Field& field : fields) {
    const char kind = reader.number<char>();
    if (kind == 't') {
      field.text = reader.bytes(reader.number<std::uint32_t>());
    } else if (kind == 'n' || kind == 'u') {
      field.kind = kind == 'n' ? Field::Kind::null : Field::Kind::unchanged;
    } else {
      reader.refuse();
    }
  }
  return fields;
}

Relation read_relation(Reader& reader) {
  Relation relation{reader.number<std::uint32_t>()};
  reader.name();    // Of its schema,
  reader.name();    // and its own.
  reader.bytes(1);  // The kind of its identity, which the columns' flags show too.
  for (auto left = reader.number<std::uint16_t>(); left > 0 && reader.ok(); --left) {
    const bool in_identity = (reader.number<std::uint8_t>() & 1) != 0;
    relation.columns.push_back({std::string(reader.name()), in_identity});
    reader.bytes(8);  // Its type, with the modifier.
  }
  return relation;
}

Message read_logged(Reader& reader) {
  switch (const char kind = reader.number<char>()) {
    case 'B':
      return Begin{reader.number<std::uint64_t>(), reader.time_us(), reader.number<std::uint32_t>()};
    case 'C':
      reader.bytes(9);  // Flags, and Begin::commit.
      return Commit{reader.number<std::uint64_t>(), reader.time_us()};
    case 'R':
      return read_relation(reader);
    case 'I':
    case 'U':
    case 'D': {
      Change change{reader.number<std::uint32_t>(), kind == 'U'};
      if (kind != 'I' && (reader.takes('K') || reader.takes('O'))) change.before = read_tuple(reader);
      if (kind != 'D' && reader.takes('N')) change.after = read_tuple(reader);
      if (kind == 'D' ? !change.before : !change.after) reader.refuse();
      return change;
    }
    case 'T': {
      Truncate truncate;
      auto left = reader.number<std::uint32_t>();
      for (reader.bytes(1); left > 0 && reader.ok(); --left)
        truncate.relations.push_back(reader.number<std::uint32_t>());
      return truncate;
    }
    default:
      kind == 'O' || kind == 'Y' ? reader.skip_rest() : reader.refuse();
      return Remark();
  }
}

}  // namespace

Result<Message> parse_message(std::string_view bytes) {
  Reader reader(bytes);
  Message message;
  if (reader.takes('k')) {
    message = Keepalive{reader.number<std::uint64_t>(), reader.time_us(), reader.number<char>() != 0};
  } else {
    if (!reader.takes('w')) reader.refuse();
    reader.bytes(24);  // Its place in the log, the end of that, and the time.
    message = read_logged(reader);
  }
  if (reader.is_done()) return message;
  return fail(Code::failed, "postgres", "PostgreSQL has sent a message that is malformed or of an unknown kind");
}

Bytes status_update(std::uint64_t received, std::uint64_t released, bool wants_reply) {
  Bytes message = "r";
  // Written, flushed, applied, and a time that the server only shows.
  for (const std::uint64_t number : {received, released, released, std::uint64_t{0}}) {
    const auto raw = std::bit_cast<std::array<char, sizeof number>>(std::byteswap(number));
    message.append(raw.begin(), raw.end());
  }
  return message + static_cast<char>(wants_reply);
}

void parse_copy_line(std::string& line, Tuple& fields) {
  constexpr std::string_view kLetters = "bfnrtv";
  constexpr std::string_view kMeanings = "\b\f\n\r\t\v";
  if (line.ends_with('\n')) line.pop_back();
  const bool has_escapes = line.contains('\\');
  fields.clear();
  for (std::size_t start = 0, end = 0; start <= line.size(); start = end + 1) {
    end = std::min(line.find('\t', start), line.size());
    Field& field = fields.emplace_back(Field::Kind::text, std::string_view(line).substr(start, end - start));
    if (!has_escapes) continue;
    if (field.text == "\\N") field.kind = Field::Kind::null;
    std::size_t out = start;
    for (std::size_t at = start; at < end; ++at) {
      const std::size_t letter = line[at] == '\\' && at + 1 < end ? kLetters.find(line[++at]) : std::string_view::npos;
      line[out++] = letter == std::string_view::npos ? line[at] : kMeanings[letter];
    }
    field.text = field.text.substr(0, out - start);
  }
}

std::string spell(const Tuple& fields) {
  std::vector<std::string> texts;
  for (const Field& field : fields) {
    texts.push_back(field.kind != Field::Kind::text
                        ? "\\N"
                        : absl::StrReplaceAll(std::string(field.text),
                                              {{"\\", "\\\\"}, {"\t", "\\t"}, {"\n", "\\n"}, {"\r", "\\r"}}));
  }
  return fmt::to_string(fmt::join(texts, "\t"));
}

}  // namespace th::follow::pg
