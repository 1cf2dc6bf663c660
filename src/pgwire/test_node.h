#pragma once

#include "pgwire/answer.h"
#include "pgwire/session.h"
#include "query/test_table.h"

namespace th::pgwire {

// Answers as a cluster would that has the table of query/test_table.h, and takes the token "secret".
inline Result<Bytes> answer_request(const Request& request) {
  if (request.token != "secret") return fail(Code::unauthenticated, "unknown_token", "the token is unknown");
  if (request.body.empty() || request.only_checks) return Bytes();
  const abi::Request call{.path = std::string(kPath), .body = request.body, .caller = " * "};
  const Inquiry inquiry = *TH_TRY(inquiry_of(call));
  const query::Question question = question_of(inquiry, call);
  const auto catalog = std::make_shared<const Catalog>(query::test_catalog());
  if (inquiry.only_describes)
    return render(TH_TRY(query::describe(question, catalog)), question.now_us, catalog->level).body;
  const query::Answer answer =
      TH_TRY(query::answer(TH_TRY(query::Round::start(question, catalog, query::kTestAllowance)), 1));
  return TH_TRY(render(answer, inquiry, query::kTestAllowance)).body;
}

// With `fields` between the version and the final zero.
inline Bytes first_message(std::uint32_t version, std::string_view fields) {
  Bytes bytes;
  put<std::uint32_t>(bytes, 9 + fields.size());
  put(bytes, version);
  return bytes.append(fields) + '\0';
}

}  // namespace th::pgwire
