#include "os/http/fetch_headers.h"

#include <curl/curl.h>

#include <future>
#include <memory>
#include <optional>

#include "base/check.h"

namespace th {
namespace {

std::optional<std::string> fetch_header(const std::string& url, const std::string& line, const char* wanted,
                                        Duration timeout) {
  const std::unique_ptr<CURL, void (*)(CURL*)> curl(curl_easy_init(), curl_easy_cleanup);
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(curl_slist_append(nullptr, line.c_str()),
                                                                   curl_slist_free_all);
  const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(curl.get(), option, value); };
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_PROXY, "");
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_SSL_VERIFYPEER, 0L);
  set(CURLOPT_SSL_VERIFYHOST, 0L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, static_cast<long>(timeout / 1ms));
  // This ends the transfer at the body's first byte, so its outcome says nothing.
  set(CURLOPT_WRITEFUNCTION, +[](char*, std::size_t, std::size_t, void*) { return std::size_t{0}; });
  curl_easy_perform(curl.get());
  curl_header* found = nullptr;
  if (curl_easy_header(curl.get(), wanted, 0, CURLH_HEADER, -1, &found) != CURLHE_OK) return std::nullopt;
  return found->value;
}

}  // namespace

std::vector<std::string> fetch_headers(const std::vector<std::string>& urls, const std::string& line,
                                       const char* wanted, Duration timeout) {
  static const CURLcode kStarted = curl_global_init(CURL_GLOBAL_DEFAULT);
  TH_CHECK(kStarted == CURLE_OK);
  std::vector<std::future<std::optional<std::string>>> asked;
  for (const std::string& url : urls)
    asked.push_back(std::async(std::launch::async, fetch_header, url, line, wanted, timeout));
  std::vector<std::string> values;
  for (auto& one : asked) {
    if (std::optional<std::string> value = one.get()) values.push_back(*std::move(value));
  }
  return values;
}

}  // namespace th
