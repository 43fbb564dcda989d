// Waits for a round and rolls a die, through a relay on this machine. With Mono:
//
//     mcs -r:System.Net.Http -r:System.Runtime.Serialization Die.cs && mono Die.exe http://127.0.0.1:8071
using System;
using System.IO;
using System.Net.Http;
using System.Runtime.Serialization.Json;
using System.Threading;
using System.Threading.Tasks;

public class Next { public long round { get; set; } }
public class Dice { public long round { get; set; } public string label { get; set; } public int sides { get; set; } }
public class Roll { public int[] result { get; set; } }

static class Die
{
    // A proxy could change the answers, so none is used. A late round is waited for.
    static readonly HttpClient Http =
        new HttpClient(new HttpClientHandler { UseProxy = false }) { Timeout = Timeout.InfiniteTimeSpan };

    static async Task<TAnswer> Call<TAnswer>(string url, object request)
    {
        var body = new MemoryStream();
        new DataContractJsonSerializer(request.GetType()).WriteObject(body, request);
        using (HttpResponseMessage response = await Http.PostAsync(url, new ByteArrayContent(body.ToArray())))
        {
            if (!response.IsSuccessStatusCode) throw new IOException(await response.Content.ReadAsStringAsync());
            Stream answer = await response.Content.ReadAsStreamAsync();
            return (TAnswer)new DataContractJsonSerializer(typeof(TAnswer)).ReadObject(answer);
        }
    }

    static void Main(string[] args)
    {
        long round = Call<Next>(args[0] + "/next", new object()).Result.round;
        Console.WriteLine("round " + round); // tell the players before it comes
        Roll roll = Call<Roll>(args[0] + "/game/dice", new Dice { round = round, label = "turn 1", sides = 6 }).Result;
        Console.WriteLine("die " + roll.result[0]);
    }
}
