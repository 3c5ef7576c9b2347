"""Black-box checks that no payment with an id is made twice or gets a false status."""
