-- tarantool router.lua PORT STORAGE_PORT...
local net_box, server, sums = require('net.box'), require('server'), require('sums')

local ASYNC, TIMEOUT_S = { is_async = true }, 600

server.configure()
local storages = {}
for i = 2, #arg do storages[#storages + 1] = net_box.connect('127.0.0.1:' .. arg[i]) end

local function await(pending)
    for i, future in ipairs(pending) do pending[i] = assert(future:wait_result(TIMEOUT_S))[1] end
    return pending
end

local function ask_all(name, arguments)
    local pending = {}
    for i, storage in ipairs(storages) do pending[i] = storage:call(name, arguments, ASYNC) end
    return await(pending)
end

-- Each entry is { kind, count, sum, min, max }.
local function merge_totals(partials)
    local by_kind, merged = {}, {}
    for _, partial in ipairs(partials) do
        for _, entry in ipairs(partial) do
            local total = by_kind[entry[1]]
            if total then
                total[2], total[3] = total[2] + entry[2], total[3] + entry[3]
                total[4], total[5] = math.min(total[4], entry[4]), math.max(total[5], entry[5])
            else
                by_kind[entry[1]], merged[#merged + 1] = entry, entry
            end
        end
    end
    return merged
end

local functions = {}

function functions.summary(scope) return merge_totals(ask_all('summary', { scope })) end

function functions.summary_of(scope, accounts)
    local held, pending = {}, {}
    for i = 1, #storages do held[i] = {} end
    for _, id in ipairs(accounts) do table.insert(held[1 + tonumber(id % #storages)], id) end
    for i, ids in ipairs(held) do
        if #ids > 0 then pending[#pending + 1] = storages[i]:call('summary_of', { scope, ids }, ASYNC) end
    end
    return merge_totals(await(pending))
end

function functions.top(scope, column, k)
    for _, packed in ipairs(ask_all('top', { scope, column, k })) do sums.add_packed(packed) end
    return sums.unpack(sums.take_top(k))
end

server.serve(arg[1], functions)
