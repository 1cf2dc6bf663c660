#pragma once

#include <memory>
#include <variant>

namespace th::query {

struct Answer;
class Round;

// What a query comes to next. See round.h.
using Step = std::variant<Answer, std::shared_ptr<const Round>>;

}  // namespace th::query
