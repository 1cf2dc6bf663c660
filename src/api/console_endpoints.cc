#include "api/assets.h"
#include "api/endpoints.h"

namespace th {
namespace {

// The page holds no data, and asks for a token itself. The policy would stop any markup that reached it from running.
Result<> serve(Exchange& exchange, std::string_view name, const std::string& type) {
  exchange.respond({200,
                    {{"Content-Type", type + "; charset=utf-8"},
                     {"X-Content-Type-Options", "nosniff"},
                     {"Content-Security-Policy",
                      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
                      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"}},
                    Bytes(asset(name))});
  return {};
}

}  // namespace

Result<> get_console(ApiParts& /*parts*/, Exchange& exchange) { return serve(exchange, "index.html", "text/html"); }

Result<> get_console_script(ApiParts& /*parts*/, Exchange& exchange) {
  return serve(exchange, "console.js", "text/javascript");
}

Result<> get_console_style(ApiParts& /*parts*/, Exchange& exchange) {
  return serve(exchange, "console.css", "text/css");
}

Result<> get_openapi(ApiParts& /*parts*/, Exchange& exchange) {
  return serve(exchange, "openapi.json", "application/json");
}

}  // namespace th
