# Asking standbys

Being written with its measurements.
