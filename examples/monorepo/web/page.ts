// Turns a summary into a page.
export function page(count: number, widest: number): string {
  return `<p>There are ${count} primes, at most ${widest} apart.</p>`;
}
