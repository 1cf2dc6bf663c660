# Lending leaders

A host whose calls wait lends its leaders to followers within a second. The figures are being collected.
