# 7-bit products for selected passages

## Question

On [six AVX2 machines](two-releases-in-the-office.md), 9 of 25 requests for passages were admitted at a predicted 3.5 to 3.9 s and then missed the deadline,
and the time before the assignment had risen by 0.2 s. Passages still used 8 bits. What do [7 bits](seven-bit-products.md) gain for them, where does that time go,
and what share of the office's mix is on time at Zen 5's speed? What do sixteen wired machines make of a whole contract?

One 32-core host cannot give six nodes 8 cores each, and its nodes share memory bandwidth. This needs six machines and a client, and ten more for the last question.
