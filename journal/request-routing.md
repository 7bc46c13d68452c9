# Routing by the model's own state

Word lists read 45% of ordinary requests about passages whole. [Two probes](../docs/internals/routing.md) replace them.
