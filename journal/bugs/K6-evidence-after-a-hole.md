# K6: an archive's evidence of a silence lacked the headers in a hole, and was never drawn up again

See [M11](M11-evidence-of-a-silence.md).
