package wire

// RenewalBit is RescueBit for the renewals of a hold.
const RenewalBit = 1 << 62
