# What a path may bind

A proxy that decodes a path turns `/to/Acme%2C%20Inc.` into a list of two, and `/to/%2F9jQ` into `/to/9jQ`. The node gets the very bytes of another valid request, so it
[answered for another key](bugs/proxy-decodes-the-path.md). 305858cc is the last commit in which `{name}` binds any type.

| Option | Outcome |
|---|---|
| Repeat the path in a header | Kept, but only our two clients send it |
| Refuse `%` in a path | The decoded request has none left |
| Refuse the header's absence | `curl` and browsers could not call |
| Bind only types whose valid texts decoding cannot change | Chosen. It is a `static_assert` in `TH_ROUTE`, and costs nothing in a call |

Those types are numbers, `bool`, times and `Slug`. A `Slug` has the unreserved characters of RFC 3986, and is not `.` or `..`, which a proxy removes as segments.
It derives from `std::string`, so filters, keys and answers take it as they are. The SDK has no arguments that are enums, so there is no rule for them.
Lists of numbers would be safe too, as `%2C` separates them either way. They went with the other lists, so that the rule has no exception.

A path that a node would refuse can still become a valid one on its way. No rule in the node can end that, not even a ban on `{name}`: `/a/x%2F..%2F..%2Fb` arrives as the bytes of `/b`.
Only the client or the proxy knows the original. So the manual's two set-ups for nginx keep it: one does not decode, and the one that strips a prefix sends the header for every client. Behind another proxy it is a limit.
