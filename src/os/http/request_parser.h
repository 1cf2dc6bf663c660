#pragma once

#include <memory>

#include "base/limits.h"
#include "base/result.h"
#include "env/http.h"

namespace th {

// Reads one HTTP/1 request from the bytes it is given.
class RequestParser {
 public:
  explicit RequestParser(const Limits& limits);
  ~RequestParser();

  // Returns how much it has used. One call stops at the end of the head, so that the caller can look before the body.
  Result<std::size_t> feed(std::string_view bytes);

  bool has_head() const;
  bool done() const;
  HttpRequest& request() const;

  // Once it has the head.
  std::optional<std::uint64_t> declared_body_bytes() const;  // None for a chunked body.
  bool keep_alive() const;
  bool expects_continue() const;

 private:
  class Beast;
  std::unique_ptr<Beast> beast_;
};

// The reason phrase of a status line.
std::string_view status_phrase(unsigned status);

}  // namespace th
