# Sums of quotients

`sum(amount / rate)` added up the nearest floats, and a recursion rounded its quotients to 32 digits. Both could change a cent or a comparison in silence. An exact sum has no bound on its denominator, so no fixed format holds it.

| Option | Outcome |
|---|---|
| Refuse an unrounded sum | Refuses a conversion of currencies, which is ordinary use |
| Hosts add up 72 fixed digits, and the coordinator takes the simplest fraction near the total | One scan, and no change of plans. But it is a guess, its parts pass the 64 bits of a window on hosts, and each row takes five measures. Not built |
| The same, checked by a sum modulo a prime | A modular inverse for each row. Not built |
| **Hosts add up the dividends of each divisor, and the coordinator the fractions** | Chosen. It is exact, and with few divisors as fast as before |
| **A fraction that grows too long is cut, and carries a bound on its error** | Chosen for what is left. Whatever the bound leaves open is refused |

- **Too many divisors** meet the cap. The statement is then planned again: hosts add up each quotient's float and the float of its rest, which gives 24 sure digits.
  At first that refused every report of 100,000 groups with quantities as divisors, since some group lies at an exact half. Hosts now also tell whether all of a group's quotients have one fixed denominator. The sum then has it too, and is the only such number within the error.
- **A cut goes by a grid** that depends only on the size of the value. So equal sums of different terms become the same text, and tie as they should.
- **The price is that equal texts count as equal numbers,** as keys and sorts see only texts. Refusing every comparison of equal texts would refuse `total = (select max(total) …)`. So two sums that differ only beyond their digits are one.
- **`abs` goes by the sign of the float,** which is right within the error. Otherwise `abs(a + b - c) < 0.01` would be refused just when the books balance.

## Cost

A node's CPU in ms for a million rows, in three alternating runs on a busy machine. There are 8 quantities and 150 rates.

| | Floats | Now |
|---|---|---|
| `sum(amount / qty)` | 20-30 | 10-30 |
| `sum(amount / rate)` | 40-50 | 40-50 |
| the same in 1,000 groups | 50-60 | 490-650 |
| the same in 100,000 groups, which meets the cap | 170-290 | 1,430-1,910 |
| `avg(fee / amount)`, which does too | 20-30 | 670-710 |
| a running sum on the hosts | 460-600 | about 5,000, in one run |

The running sum first took 12 s, nearly all of it to pack and unpack fractions of 256 bits. Results now keep 127 bits at most, which need no long arithmetic.
Groups of groups first went to the hosts as such windows, in 9 s. They now try the floats first, and take 2.
