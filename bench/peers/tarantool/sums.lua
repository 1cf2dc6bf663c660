-- One table of sums by id, outside the Lua heap. A function must empty it again before it yields.
-- Id 0 marks a free slot. Sums are doubles, which are exact at this ledger's sizes.
local ffi = require('ffi')
ffi.cdef('struct entry { int64_t id; double sum; };')

local SLOTS = tonumber(os.getenv('SUM_SLOTS'))
local ENTRY_BYTES = ffi.sizeof('struct entry')
local ENTRIES = ffi.typeof('const struct entry *')
local slots, output = ffi.new('struct entry[?]', SLOTS), ffi.new('struct entry[?]', SLOTS)
local taken = ffi.new('int32_t[?]', SLOTS + 1) -- taken[0] counts the slot numbers that follow it
local band = bit.band
local sums = {}

-- Ids are random or dense, so their low bits serve as the hash. The search is a tail call and not a loop, because the
-- JIT cannot inline a loop into the scan around it.
local function add_at(slot, id, amount)
    local entry = slots[slot]
    if entry.id == id then
        entry.sum = entry.sum + amount
    elseif entry.id ~= 0 then
        return add_at(band(slot + 1, SLOTS - 1), id, amount)
    else
        local count = taken[0] + 1
        assert(count < SLOTS, 'the table of sums is full')
        taken[0], taken[count], entry.id, entry.sum = count, slot, id, amount
    end
end

function sums.add(id, amount) return add_at(tonumber(band(id, SLOTS - 1)), id, amount) end

function sums.add_packed(packed)
    local entries = ffi.cast(ENTRIES, packed)
    for i = 0, #packed / ENTRY_BYTES - 1 do sums.add(entries[i].id, entries[i].sum) end
end

local function outranks(a, b)
    if a.sum ~= b.sum then return a.sum > b.sum end
    return a.id < b.id
end

local function pack(count)
    for i = 1, taken[0] do slots[taken[i]].id = 0 end
    taken[0] = 0
    return ffi.string(output, count * ENTRY_BYTES)
end

function sums.take_all()
    for i = 1, taken[0] do output[i - 1] = slots[taken[i]] end
    return pack(taken[0])
end

function sums.take_top(k)
    local count = 0
    for i = 1, taken[0] do
        local entry = slots[taken[i]]
        if count < k or outranks(entry, output[k - 1]) then
            local place = count
            while place > 0 and outranks(entry, output[place - 1]) do
                output[place], place = output[place - 1], place - 1
            end
            output[place], count = entry, math.min(k, count + 1)
        end
    end
    return pack(count)
end

function sums.unpack(packed)
    local entries, list = ffi.cast(ENTRIES, packed), {}
    for i = 1, #packed / ENTRY_BYTES do list[i] = { entries[i - 1].id, entries[i - 1].sum } end
    return list
end

return sums
