#include "query/plan/placeholders.h"

#include "query/run/arrays.h"
#include "query/run/calendar.h"

namespace th::query {

Constant some_value(Type type, int bits) {
  if (type.kind == Kind::unknown) return {};
  const Int128 value = type.is_float()                                 ? cell_of(0.001)
                       : type.is_time() || type.kind == Kind::interval ? kDayUs
                       : type.kind == Kind::text                       ? 0
                                                                       : 1;
  return {.type = type, .value = value, .text = is_array(type) ? "{}" : "", .parameter = kSomeValue, .bits = bits};
}

Constant Placeholders::use(Constant placeholder, std::uint32_t literal) {
  if (!placeholder.is_unknown() || placeholder.parameter == kSomeValue) return placeholder;
  Found& found = found_[placeholder.parameter];
  if (found.type && found.typed_at < literal) return some_value(*found.type);
  found.bound_at = literal;
  return placeholder;
}

void Placeholders::note_type(const Constant& constant, Type type, Oid cast) {
  const auto entry = found_.find(constant.parameter);
  if (entry == found_.end()) return;
  Found& found = entry->second;
  if (found.type && found.typed_at <= found.bound_at) return;
  found.type = type;
  found.cast = cast;
  found.typed_at = found.bound_at;
}

void Placeholders::note_neighbour(const Constant& constant, TermId neighbour) {
  if (const auto entry = found_.find(constant.parameter); entry != found_.end())
    entry->second.neighbours.insert(neighbour);
}

}  // namespace th::query
