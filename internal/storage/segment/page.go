package segment

// PageSize is how many bytes one checksum covers, and so the least that damage can cost.
const PageSize = pageSize
