package processors
import "os"
func X(n string) bool { return os.Getenv("X_"+n) != "" }
var NoYield, NoRenew, NoTick, NoCrowd = X("NOYIELD"), X("NORENEW"), X("NOTICK"), X("NOCROWD")
