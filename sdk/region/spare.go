package region

// SpareShare says how much of its capacity a store keeps free: no region is moved into the last tenth.
const SpareShare = 10
