-- tarantool storage.lua PORT
-- Scans go through Tarantool's C interface, so a row costs no Lua object.
local ffi, msgpack, server, sums = require('ffi'), require('msgpack'), require('server'), require('sums')

ffi.cdef([[
struct __attribute__((packed)) row {
    uint8_t m0; int64_t account_id;
    uint8_t m1; int64_t ts;
    uint8_t m2; int32_t txn_id;
    uint8_t m3; int32_t merchant_id;
    uint8_t m4; int32_t amount;
    uint8_t m5, risk_score[2];
    uint8_t m6, kind;
    uint8_t m7, country;
};
struct total { double count, sum, min, max; };
int box_insert(uint32_t space_id, const char *tuple, const char *tuple_end, void *result);
]])

local KINDS = 5
local TUPLE_BYTES = 1 + ffi.sizeof('struct row')
local totals = ffi.new('struct total[?]', KINDS)

server.configure()
local function create_space(name, fields)
    local space, parts = box.schema.space.create(name), {}
    for i, field in ipairs(fields) do parts[i] = { field, 'unsigned' } end
    space:create_index('primary', { parts = parts })
    return space.id
end
local RECENT, LISTED = create_space('recent', { 2, 3 }), create_space('listed', { 1, 2, 3 })

local PIECES = {
    none = 'true',
    min_amount = 'amount >= value',
    min_risk = '256 * row.risk_score[0] + row.risk_score[1] >= value',
    country = 'row.country == value',

    window = 'swap(row.ts) < to',
    account = 'swap(row.ts) < to and swap(row.account_id) == id',

    account_id = 'add(swap(row.account_id), amount)',
    merchant_id = 'add(swap(row.merchant_id), amount)',
    summary = [[local total = totals[row.kind]
        total.count, total.sum = total.count + 1, total.sum + amount
        total.min, total.max = min(total.min, amount), max(total.max, amount)]],
}
local TEMPLATE = [[
local ffi, totals, add = ...
local C, swap, min, max = ffi.C, bit.bswap, math.min, math.max
local ROW, tuple = ffi.typeof('const struct row *'), ffi.new('box_tuple_t *[1]')
return function(space, key, id, to, value)
    local cursor = C.box_index_iterator(space, 0, box.index.GE, key, ffi.cast('const char *', key) + #key)
    while C.box_iterator_next(cursor, tuple) == 0 and tuple[0] ~= nil do
        local row = ffi.cast(ROW, C.box_tuple_field(tuple[0], 0))
        if not (%s) then break end
        local amount = swap(row.amount)
        if %s then %s end
    end
    C.box_iterator_free(cursor)
    return key -- the cursor read it until here
end]]

-- The JIT attaches traces to a function's code, so each sort of scan is compiled from its own text.
local scanners = {}
local function scanner(range, filter, action)
    local name = range .. filter .. action
    if not scanners[name] then
        local source = TEMPLATE:format(PIECES[range], PIECES[filter], PIECES[action])
        scanners[name] = assert(loadstring(source))(ffi, totals, sums.add)
    end
    return scanners[name]
end

local function scan_window(scope, action)
    scanner('window', scope.filter, action)(RECENT, msgpack.encode({ scope.from }), nil, scope.to, scope.value)
end

local function reset_totals()
    for kind = 0, KINDS - 1 do totals[kind] = { 0, 0, math.huge, -math.huge } end
end

local function list_totals()
    local list = {}
    for kind = 0, KINDS - 1 do
        local total = totals[kind]
        if total.count > 0 then list[#list + 1] = { kind, total.count, total.sum, total.min, total.max } end
    end
    return list
end

local functions = {}

function functions.insert_packed(space_name, packed)
    local space, bytes = box.space[space_name].id, ffi.cast('const char *', packed)
    box.begin()
    for offset = TUPLE_BYTES, #packed, TUPLE_BYTES do
        if ffi.C.box_insert(space, bytes + offset - TUPLE_BYTES, bytes + offset, nil) ~= 0 then box.error() end
    end
    box.commit()
    return #packed
end

function functions.summary(scope)
    reset_totals()
    scan_window(scope, 'summary')
    return list_totals()
end

function functions.summary_of(scope, accounts)
    reset_totals()
    local scan = scanner('account', scope.filter, 'summary')
    for _, id in ipairs(accounts) do
        scan(LISTED, msgpack.encode({ id, scope.from }), ffi.cast('int64_t', id), scope.to, scope.value)
    end
    return list_totals()
end

-- A merchant's rows lie on every storage, so an exact ranking needs all of their sums.
function functions.top(scope, column, k)
    scan_window(scope, column)
    return column == 'merchant_id' and sums.take_all() or sums.take_top(k)
end

server.serve(arg[1], functions)
