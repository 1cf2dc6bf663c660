-- What storages and routers have in common.
local server = {}

function server.configure()
    box.cfg({ wal_mode = 'none', checkpoint_interval = 0, feedback_enabled = false, log_level = 3,
        memtx_memory = 64 * 2 ^ 30, readahead = 2 ^ 20 })
    jit.opt.start('maxtrace=8000', 'maxmcode=16384', 'sizemcode=4096')
end

-- Opens the port last, so that a client that connects finds everything in place.
function server.serve(port, functions)
    for name, body in pairs(functions) do
        _G[name] = body
        box.schema.func.create(name, { setuid = true })
        box.schema.user.grant('guest', 'execute', 'function', name)
    end
    box.cfg({ listen = '127.0.0.1:' .. port })
end

return server
