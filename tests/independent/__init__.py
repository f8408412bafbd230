"""A black-box check of docs/guarantees.md that shares no code with Suvi or its own checker."""
