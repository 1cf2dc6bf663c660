#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "base/result.h"

// The tree that PostgreSQL's parser gives.
namespace th::query::parse_tree {

// A node is an object with one field, whose name is its type.
using Tree = nlohmann::json;

// Refuses a type of node, a field or a value of an enum, by what people call it.
std::unexpected<Error> beyond(const std::string& name);
// No field is passed over, since it could change the meaning.
Result<> allow_only(const Tree& object, std::initializer_list<std::string_view> fields);

Result<const Tree*> open(const Tree& node, const char* type);
std::span<const Tree> list_at(const Tree& object, const char* field);
Result<std::string> text_of(const Tree& node);
Result<std::vector<std::string>> texts_at(const Tree& object, const char* field);
// Of a function, a type or an operator.
Result<std::string> name_at(const Tree& object, const char* field);

}  // namespace th::query::parse_tree
