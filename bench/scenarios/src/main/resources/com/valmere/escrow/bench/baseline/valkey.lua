-- Applies one sale or return. After the five named arguments come the products, and then their debits.
local stock, accounts, outcomes, history = unpack(KEYS)
local identity, body, account = ARGV[1], ARGV[2], ARGV[3]
local points_credit, points_debit = tonumber(ARGV[4]), tonumber(ARGV[5])
local line_count = (#ARGV - 5) / 2

local recorded = redis.call("HGET", outcomes, identity)
if recorded then
  local position = string.match(recorded, "^accepted (%d+)")
  if position and redis.call("LINDEX", history, position - 1) ~= body then
    return "new idempotency_conflict"
  end
  return "replayed " .. recorded
end

local function apply_transaction()
  if points_debit > 0 and tonumber(redis.call("HGET", accounts, account)) < points_debit then
    return "insufficient_points"
  end
  -- One read and one write for the whole basket cost less than a command for each line.
  local units = redis.call("HMGET", stock, unpack(ARGV, 6, 5 + line_count))
  local updates = {}
  for line = 1, line_count do
    local remaining = units[line] - ARGV[5 + line_count + line]
    if remaining < 0 then
      return "insufficient_stock " .. ARGV[5 + line] .. " " .. units[line]
    end
    updates[2 * line - 1] = ARGV[5 + line]
    updates[2 * line] = remaining
  end
  redis.call("HSET", stock, unpack(updates))
  if account ~= "0" then
    redis.call("HINCRBY", accounts, account, points_credit - points_debit)
  end
  return "accepted " .. redis.call("RPUSH", history, body)
end

local outcome = apply_transaction()
redis.call("HSET", outcomes, identity, outcome)
return "new " .. outcome
