# What does one loop for a lane gain?

## The problem

A batch crossed three threads of a broker: one took it, one wrote each copy, and one pushed it to the reader. [Quick patches](write-path-bounds.md) had shown that these hand-offs cost a fifth of the cores.

## What it broke

