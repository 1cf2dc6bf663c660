#pragma once

#include "query/sql/literals.h"

namespace th::pgwire {

// A value of Bind, as the constant that it stands for. Without a type it is a text. Safe on any bytes.
Result<query::Parameter> read_parameter(std::string_view value, query::Oid type, bool is_binary);

// In memory.
std::size_t size_bytes_of(const query::Parameter& parameter);

}  // namespace th::pgwire
