#!/bin/sh
# Publishes and reads with curl. Usage: examples/curl.sh [HOST:PORT]
# First: weft topics create loads --set conditional=true --set retention.time=unlimited
set -eu
url=http://${1:-127.0.0.1:7400}/v1/messages

# Two messages, both or neither. The second has bytes that are not text.
curl -sS "$url" --data-binary '{"topic": "orders", "key": "o-1", "value": "placed"}
{"topic": "scans", "value_base64": "AP8="}'

# With a key, a repeat stores nothing and gets the same answer.
for _ in first repeat; do
  curl -sS "$url?topic=orders" -H 'Idempotency-Key: pay-o-1' -d '{"key": "o-1", "value": "paid"}'
done

# Assign the load unless someone already has. The second gets a conflict.
for truck in truck-1 truck-2; do
  curl -sS "$url?topic=loads&if_unchanged_since=0" -d "{\"key\": \"load-7\", \"value\": \"$truck\"}"
done

# Two topics in their one order, up to the end.
curl -sS "$url?topic=orders&topic=scans"

# Wait for one key's first message.
curl -sSN "$url?topic=loads&key=load-7&follow=true&count=1"
