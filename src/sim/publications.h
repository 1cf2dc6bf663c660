#pragma once

#include <map>

#include "env/http.h"
#include "sim/verdict.h"

namespace th::sim {

std::string header_of(const HttpResponse& response, std::string_view name);

// The checker of P3. A call is one idempotency key with one request, or one request without a key.
class Publications {
 public:
  using CallNumber = std::uint64_t;

  struct Published {
    std::string id;
    std::string artifact;
    std::string content_type;
    Bytes body;
    bool operator==(const Published&) const = default;
  };

  explicit Publications(Verdict& verdict) : verdict_(verdict) {}

  // Judges a result, however it was fetched. True if it is the call's first.
  bool on_result(CallNumber call, const HttpResponse& response);
  void on_refusal(CallNumber call, const HttpResponse& response);
  // Null until a client has seen the call's result.
  const Published* find(CallNumber call) const;

 private:
  void claim(const std::string& id, CallNumber call);

  Verdict& verdict_;
  std::map<CallNumber, Published> results_;
  std::map<std::string, CallNumber> owners_;
};

}  // namespace th::sim
